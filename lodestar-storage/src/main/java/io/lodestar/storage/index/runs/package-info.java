/** The default index engine: immutable hash-ordered runs with tiered merging. */
package io.lodestar.storage.index.runs;
