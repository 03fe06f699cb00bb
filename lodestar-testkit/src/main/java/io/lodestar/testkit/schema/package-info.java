/** Generates random schemas and their rows. */
package io.lodestar.testkit.schema;
