/** Writes the metadata of one commit: the next head and everything new that it references. */
package io.lodestar.history.commit;
