/** What clients sent and received, and the file that stores it. */
package io.lodestar.testkit.event;
