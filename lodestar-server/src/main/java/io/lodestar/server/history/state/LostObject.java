package io.lodestar.server.history.state;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** A part of a table's history that is missing or damaged, and whose repair has failed. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = LostObject.Changelog.class, name = "changelog"),
  @JsonSubTypes.Type(value = LostObject.BaseFiles.class, name = "base"),
  @JsonSubTypes.Type(value = LostObject.Metadata.class, name = "metadata")
})
public sealed interface LostObject {
  record Changelog(String fileName) implements LostObject {}

  record BaseFiles(int bucket, long endOffset) implements LostObject {}

  /** Any metadata of the newest commit. */
  record Metadata() implements LostObject {}
}
