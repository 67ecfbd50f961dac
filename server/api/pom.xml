<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.beacon</groupId>
    <artifactId>beacon</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>beacon-api</artifactId>
  <description>The read-only REST API and the account stream.</description>
  <dependencies>
    <dependency>
      <groupId>io.beacon</groupId>
      <artifactId>beacon-monitoring</artifactId>
    </dependency>
    <dependency>
      <groupId>io.beacon</groupId>
      <artifactId>beacon-sink</artifactId>
    </dependency>
    <dependency>
      <groupId>io.beacon</groupId>
      <artifactId>beacon-websocket</artifactId>
    </dependency>
    <dependency>
      <groupId>org.eclipse.jetty.websocket</groupId>
      <artifactId>jetty-websocket-jetty-server</artifactId>
      <version>12.1.15</version>
    </dependency>
    <dependency>
      <groupId>com.zaxxer</groupId>
      <artifactId>HikariCP</artifactId>
      <version>7.1.0</version>
    </dependency>
  </dependencies>
</project>
