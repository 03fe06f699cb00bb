<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lodestar</groupId>
    <artifactId>lodestar</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>lodestar-bench</artifactId>
  <description>The workload runner and the promise checkers.</description>

  <dependencies>
    <dependency>
      <groupId>io.lodestar</groupId>
      <artifactId>lodestar-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lodestar</groupId>
      <artifactId>lodestar-launcher</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>
</project>
