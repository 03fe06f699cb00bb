/** The commands that run and operate nodes. */
package io.lodestar.cli.cluster;
