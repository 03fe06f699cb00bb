/** The interface between the row cache and the engines that store rows on disk. */
package io.lodestar.storage.index.engine;
