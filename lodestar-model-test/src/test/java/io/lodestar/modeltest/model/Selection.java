package io.lodestar.modeltest.model;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A projection and a filter. */
public record Selection(List<ModelColumn> columns, List<FilterTerm> filter) {
  /** Adds IS NOT NULL to each comparison, for libraries in which null is an ordinary value. */
  public Selection addNullTests() {
    Stream<FilterTerm> nullTests =
        filter.stream()
            .filter(term -> term.operand() != null)
            .map(term -> new FilterTerm(term.column(), FilterTerm.Operator.IS_NOT_NULL, null));
    return new Selection(columns, Stream.concat(nullTests, filter.stream()).toList());
  }

  /** Removes the terms that an engine cannot express. */
  public Selection retainTerms(Predicate<FilterTerm> isExpressible) {
    return new Selection(columns, filter.stream().filter(isExpressible).toList());
  }
}
