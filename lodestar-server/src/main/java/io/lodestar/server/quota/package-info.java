/** The rates and priorities to which callers are limited. See journal/quotas.md. */
package io.lodestar.server.quota;
