/** Consumer groups: members in memory, offsets in named readers. */
package io.lodestar.kafka.group;
