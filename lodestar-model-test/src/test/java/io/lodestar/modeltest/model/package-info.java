/**
 * The expected behavior of a table, as the user documentation states it. This package uses no class
 * of the product. A row is a map from column names to values, in which an absent name means null.
 */
package io.lodestar.modeltest.model;
