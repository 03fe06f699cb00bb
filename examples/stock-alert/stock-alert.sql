-- Keeps the table low_stock equal to the products that have fewer than 5 units in stock. An alert
-- appears when the stock falls, and is deleted when the product is restocked or removed.
CREATE CATALOG lodestar WITH ('type' = 'lodestar', 'servers' = '127.0.0.1:7400');
USE CATALOG lodestar;

CREATE TABLE IF NOT EXISTS inventory (sku STRING, stock BIGINT, PRIMARY KEY (sku) NOT ENFORCED);
CREATE TABLE IF NOT EXISTS low_stock (sku STRING, stock BIGINT, PRIMARY KEY (sku) NOT ENFORCED);

INSERT INTO low_stock SELECT sku, stock FROM inventory WHERE stock < 5;
