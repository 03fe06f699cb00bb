/** Random transactions on tables of stock rows, and the checker of their promises. */
package io.lodestar.testkit.transaction;
