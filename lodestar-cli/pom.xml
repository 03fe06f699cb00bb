<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lodestar</groupId>
    <artifactId>lodestar</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>lodestar-cli</artifactId>
  <description>The lodestar command.</description>

  <dependencies>
    <dependency>
      <groupId>io.lodestar</groupId>
      <artifactId>lodestar-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lodestar</groupId>
      <artifactId>lodestar-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lodestar</groupId>
      <artifactId>lodestar-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <profiles>
    <profile>
      <!-- Writes the runtime class path for bin/build. -->
      <id>classpath</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <executions>
              <execution>
                <phase>package</phase>
                <goals><goal>build-classpath</goal></goals>
                <configuration>
                  <includeScope>runtime</includeScope>
                  <outputFile>${project.build.directory}/classpath</outputFile>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
