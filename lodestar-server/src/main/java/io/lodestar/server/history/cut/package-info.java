/** Takes cuts of the tables that have had transactions, and publishes them once tiered. */
package io.lodestar.server.history.cut;
