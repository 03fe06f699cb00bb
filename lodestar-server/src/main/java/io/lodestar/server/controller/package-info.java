/** The Raft group that holds nodes, tables and placement, and the modules that extend it. */
package io.lodestar.server.controller;
