/** Evaluates writes against a leader's rows, and encodes their changes. */
package io.lodestar.server.bucket.evaluation;
