/** Typed JSON calls for the control plane, with deadlines, error codes and permissions. */
package io.lodestar.core.rpc;
