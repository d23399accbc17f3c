<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.hitless</groupId>
    <artifactId>hitless</artifactId>
    <version>0.11.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>hitless-simulation</artifactId>
  <description>The real cores on a simulated clock, network and disk.</description>

  <dependencies>
    <dependency>
      <groupId>dev.hitless</groupId>
      <artifactId>hitless-controller</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.hitless</groupId>
      <artifactId>hitless-agent</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.hitless</groupId>
      <artifactId>hitless-hub</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.hitless</groupId>
      <artifactId>hitless-softswitch</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.hitless</groupId>
      <artifactId>hitless-knownbug</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
