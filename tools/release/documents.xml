<?xml version="1.0" encoding="UTF-8"?>
<!-- The manual and the files that it links to, by name or type, so that no data, secret or run output enters an archive. -->
<component xmlns="http://maven.apache.org/ASSEMBLY-COMPONENT/2.2.0">
  <fileSets>
    <fileSet>
      <directory>${project.basedir}/../..</directory>
      <outputDirectory/>
      <fileMode>0644</fileMode>
      <directoryMode>0755</directoryMode>
      <includes>
        <include>README.md</include>
        <include>CHANGELOG.md</include>
        <include>LICENSE*</include>
        <include>cluster.yaml</include>
        <include>deploy/prometheus/*.yml</include>
        <include>deploy/systemd/*.service</include>
        <include>docs/**/*.md</include>
        <include>docs/images/*.png</include>
        <include>examples/node/*.js</include>
        <include>examples/node/package*.json</include>
        <include>journal/**/*.md</include>
        <include>libraries/*/src/main/**/CatalogChange.java</include>
        <include>libraries/*/src/main/**/Feature.java</include>
        <include>libraries/*/src/main/**/TradingExample.java</include>
        <include>libraries/protocol/src/main/resources/sbe/*.xml</include>
        <include>libraries/typescript-client/*.json</include>
        <include>libraries/typescript-client/examples/*.js</include>
        <include>libraries/typescript-client/src/*.ts</include>
        <include>scenarios/*.yaml</include>
        <include>server/coordinator/src/main/**/ClusterStatus.java</include>
        <include>server/coordinator/src/main/**/MigrationRecord.java</include>
        <include>server/coordinator/src/main/**/Overview.java</include>
        <include>tools/network_floor.c</include>
        <include>verification/promise-check/README.md</include>
      </includes>
    </fileSet>
  </fileSets>
</component>
