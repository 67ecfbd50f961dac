<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.beacon</groupId>
    <artifactId>beacon</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>beacon-cli</artifactId>
  <description>The beacon command and the node processes.</description>
  <dependencies>
    <dependency>
      <groupId>io.beacon</groupId>
      <artifactId>beacon-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>io.beacon</groupId>
      <artifactId>beacon-simulation</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
  </dependencies>
</project>
