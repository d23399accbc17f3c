<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.hitless</groupId>
    <artifactId>hitless</artifactId>
    <version>0.11.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>hitless-knownbug</artifactId>
  <description>Marks a test as expected to fail while its bug is open.</description>
</project>
