/** Column types, schemas and their limits. */
package io.lodestar.core.schema;
