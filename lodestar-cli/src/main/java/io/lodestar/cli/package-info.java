/**
 * The {@code lodestar} command: its entry point, and the options and exit codes that commands
 * share.
 */
package io.lodestar.cli;
