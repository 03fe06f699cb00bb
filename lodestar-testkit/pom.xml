<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lodestar</groupId>
    <artifactId>lodestar</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>lodestar-testkit</artifactId>
  <description>The deterministic simulator and other tools of the tests.</description>

  <properties>
    <!-- A larger machine runs more simulations at once, and each keeps its disks on the heap. -->
    <test.heap.options>-XX:MaxRAMPercentage=40 -XX:ErgoHeapSizeLimit=8g</test.heap.options>
  </properties>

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
      <artifactId>lodestar-launcher</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lodestar</groupId>
      <artifactId>lodestar-storage</artifactId>
      <classifier>test-doubles</classifier>
    </dependency>
    <dependency>
      <groupId>io.lodestar</groupId>
      <artifactId>lodestar-history</artifactId>
      <classifier>test-doubles</classifier>
    </dependency>
    <dependency>
      <groupId>io.lodestar</groupId>
      <artifactId>lodestar-core</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <!-- IcebergTools passes it to Spark. -->
      <groupId>io.lodestar</groupId>
      <artifactId>lodestar-spark</artifactId>
      <version>${project.version}</version>
      <scope>runtime</scope>
    </dependency>
  </dependencies>
</project>
