if(NOT COFLOW_BUILD_JAVA)
  return()
endif()

file(GLOB lucene_jars /usr/share/java/lucene-core-8*.jar /usr/share/java/lucene-queryparser-8*.jar)
set(COFLOW_LUCENE_JARS "${lucene_jars}" CACHE STRING "lucene-core and lucene-queryparser of Lucene 8")
coflow_add_jar(lucene_example_jar lucene-example INCLUDE_JARS coflow_jar ${COFLOW_LUCENE_JARS})
