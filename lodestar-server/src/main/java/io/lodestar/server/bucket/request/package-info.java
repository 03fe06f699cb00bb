/** How a bucket answers and refuses requests. */
package io.lodestar.server.bucket.request;
