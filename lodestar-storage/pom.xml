<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lodestar</groupId>
    <artifactId>lodestar</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>lodestar-storage</artifactId>
  <description>The write-ahead log and the key index.</description>

  <dependencies>
    <dependency>
      <groupId>io.lodestar</groupId>
      <artifactId>lodestar-core</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.lodestar</groupId>
      <artifactId>lodestar-core</artifactId>
      <type>test-jar</type>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- The simulator needs the test doubles at compile time, but no release contains them. -->
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <id>default-jar</id>
            <configuration>
              <excludes>
                <exclude>**/MemoryDisk*</exclude>
                <exclude>**/MemoryInode*</exclude>
              </excludes>
            </configuration>
          </execution>
          <execution>
            <id>test-doubles</id>
            <goals><goal>jar</goal></goals>
            <configuration>
              <classifier>test-doubles</classifier>
              <includes>
                <include>**/MemoryDisk*</include>
                <include>**/MemoryInode*</include>
              </includes>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
