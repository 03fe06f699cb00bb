package io.lodestar.cli;

import java.io.IOException;
import java.io.InputStream;
import java.util.Properties;
import picocli.CommandLine.IVersionProvider;

/** Reads the version that Maven records in the command's jar. */
final class ProjectVersion implements IVersionProvider {
  private static final String RESOURCE = "/META-INF/maven/io.lodestar/lodestar-cli/pom.properties";

  @Override
  public String[] getVersion() throws IOException {
    Properties properties = new Properties();
    try (InputStream input = ProjectVersion.class.getResourceAsStream(RESOURCE)) {
      if (input != null) {
        properties.load(input);
      }
    }
    return new String[] {"lodestar " + properties.getProperty("version", "(unpackaged build)")};
  }
}
