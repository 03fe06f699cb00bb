/** A check of the promises that uses only the public interfaces. */
package io.lodestar.check;
