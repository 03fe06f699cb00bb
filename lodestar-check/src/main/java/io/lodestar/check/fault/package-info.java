/** Random faults on a local cluster. */
package io.lodestar.check.fault;
