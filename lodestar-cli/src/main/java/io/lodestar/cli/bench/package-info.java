/** The bench and demo commands. */
package io.lodestar.cli.bench;
