package io.lodestar.spark;

import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import scala.runtime.BoxedUnit;

/** Spark loads this service when a session starts. It affects only {@link LodestarCatalog}. */
public final class LodestarExtensions implements SparkSessionExtensionsProvider {
  @Override
  public BoxedUnit apply(SparkSessionExtensions extensions) {
    extensions.injectResolutionRule(ResolveLodestarTables::new);
    extensions.injectOptimizerRule(BindCurrentRows::new);
    extensions.injectOptimizerRule(session -> new CheckTimestampConditions());
    return BoxedUnit.UNIT;
  }
}
