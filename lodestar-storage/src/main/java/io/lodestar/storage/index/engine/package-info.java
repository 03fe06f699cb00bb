/** The interface between the row cache and the engine that stores rows on disk. */
package io.lodestar.storage.index.engine;
