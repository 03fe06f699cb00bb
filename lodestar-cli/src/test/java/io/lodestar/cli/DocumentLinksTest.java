package io.lodestar.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.text.TextContentRenderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The release has a subset of the repository's files, so a link that works there works in both. */
class DocumentLinksTest {
  /** The link targets and the headings' anchors of one Markdown file. */
  private static final class Document extends AbstractVisitor {
    final List<String> targets = new ArrayList<>();
    final List<String> anchors = new ArrayList<>();

    @Override
    public void visit(Link link) {
      targets.add(link.getDestination());
      super.visit(link);
    }

    @Override
    public void visit(Image image) {
      targets.add(image.getDestination());
    }

    @Override
    public void visit(Heading heading) {
      String text = TextContentRenderer.builder().build().render(heading).strip();
      anchors.add(text.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'));
      super.visit(heading);
    }
  }

  @Test
  void linksWorkInTheRelease(@TempDir Path directory) throws Exception {
    Process copy =
        new ProcessBuilder("../bin/copy-documents", directory.toString())
            .redirectErrorStream(true)
            .start();
    assertThat(copy.inputReader().readAllLines()).isEmpty();
    assertThat(copy.waitFor()).isZero();

    assertThat(directory.resolve("README.md")).exists();
    assertThat(findDeadLinks(directory)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"../docs, 2", "../docs/reference/formats, 1", "../journal, 1"})
  void readmeListsEveryPage(Path directory, int maxDepth) throws IOException {
    Path readme = directory.resolve("README.md");
    List<Path> listedPages =
        parseDocument(readme).targets.stream().map(readme::resolveSibling).toList();

    try (Stream<Path> files = Files.walk(directory, maxDepth)) {
      assertThat(files.filter(file -> file.toString().endsWith(".md") && !file.equals(readme)))
          .isNotEmpty()
          .filteredOn(page -> !listedPages.contains(page))
          .as("the pages that %s does not list", readme)
          .isEmpty();
    }
  }

  @Test
  void findsMissingFilesAndHeadings(@TempDir Path directory) throws IOException {
    Files.writeString(
        directory.resolve("a.md"),
        """
        # The `sql` command
        [1](a.md#the-sql-command) [2](#other) ![3](b.png) [4](https://example.com) `[5](c.md)`
        """);

    assertThat(findDeadLinks(directory)).containsExactly("a.md: #other", "a.md: b.png");
  }

  private static List<String> findDeadLinks(Path root) throws IOException {
    Map<Path, Document> documents = new HashMap<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".md")).toList()) {
        documents.put(file, parseDocument(file));
      }
    }
    List<String> deadLinks = new ArrayList<>();
    documents.forEach(
        (file, document) ->
            document.targets.stream()
                .filter(target -> !isValid(root, file, URI.create(target), documents))
                .forEach(target -> deadLinks.add(root.relativize(file) + ": " + target)));
    return deadLinks;
  }

  private static Document parseDocument(Path file) throws IOException {
    var document = new Document();
    Parser.builder().build().parse(Files.readString(file)).accept(document);
    return document;
  }

  private static boolean isValid(Path root, Path file, URI link, Map<Path, Document> documents) {
    if (link.isAbsolute()) {
      return true;
    }
    Path target = link.getPath().isEmpty() ? file : file.resolveSibling(link.getPath()).normalize();
    // The journal describes the past, so a heading that it names may be gone.
    if (link.getFragment() == null || file.startsWith(root.resolve("journal"))) {
      return target.startsWith(root) && Files.exists(target);
    }
    return documents.containsKey(target)
        && documents.get(target).anchors.contains(link.getFragment());
  }
}
