/** How nodes register in the blob store, and tell it from a wrong or outdated one. */
package io.lodestar.server.history.store;
