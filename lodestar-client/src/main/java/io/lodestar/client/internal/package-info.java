/** The client's implementation. This package and those below it may change in any release. */
package io.lodestar.client.internal;
