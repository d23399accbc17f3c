<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.hitless</groupId>
    <artifactId>hitless</artifactId>
    <version>0.11.0</version>
  </parent>
  <artifactId>hitless-hub</artifactId>
  <description>Carries the streams of one hall's agents to the controllers.</description>

  <dependencies>
    <dependency>
      <groupId>dev.hitless</groupId>
      <artifactId>hitless-agent</artifactId>
    </dependency>
  </dependencies>
</project>
