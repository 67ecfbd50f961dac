<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.beacon</groupId>
    <artifactId>beacon</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>beacon-simulated-runtime</artifactId>
  <description>Seeded network, disk and clock bindings of the runtime interfaces.</description>
  <dependencies>
    <dependency>
      <groupId>io.beacon</groupId>
      <artifactId>beacon-runtime</artifactId>
    </dependency>
  </dependencies>
</project>
