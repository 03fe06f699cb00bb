/** Tools of the tests that run on server processes. */
package io.lodestar.testkit.process;
