/** Blocking file access behind an interface, with a local and a fault-injecting implementation. */
package io.lodestar.storage.disk;
