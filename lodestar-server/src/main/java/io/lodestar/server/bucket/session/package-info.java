/** Client sessions, which make a retried write apply once. */
package io.lodestar.server.bucket.session;
