/** SQL over tables and their changelogs, on embedded DuckDB. */
package io.lodestar.cli.sql;
