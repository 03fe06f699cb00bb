package io.lodestar.modeltest.model;

import java.util.List;
import java.util.function.Predicate;

/** A projection and a filter. */
public record Selection(List<ModelColumn> columns, List<FilterTerm> filter) {
  /** Removes the terms that an engine cannot express. */
  public Selection retainTerms(Predicate<FilterTerm> isExpressible) {
    return new Selection(columns, filter.stream().filter(isExpressible).toList());
  }
}
